fdsm_user_test(collective.mistakes test_mistakes.py)
