fdsm_user_test(collective.lanes test_lanes.py)
fdsm_user_test(collective.mistakes test_mistakes.py ALSO_UNLENT)
fdsm_user_test(collective.values test_values.py ALSO_UNLENT)
