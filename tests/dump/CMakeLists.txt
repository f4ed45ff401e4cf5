fdsm_user_test(dump.files test_files.py)
fdsm_user_test(dump.jobs test_jobs.py)
fdsm_user_test(dump.steps test_steps.py)
fdsm_user_test(dump.losses test_losses.py)
