fdsm_user_test(collective.mistakes test_mistakes.py ALSO_LENDING)
fdsm_user_test(collective.values test_values.py ALSO_LENDING)
