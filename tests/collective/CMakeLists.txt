fdsm_user_test(collective.mistakes test_mistakes.py)
fdsm_user_test(collective.values test_values.py)
