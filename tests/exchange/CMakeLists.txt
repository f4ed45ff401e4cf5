add_executable(test-wayward wayward.cpp)
target_link_libraries(test-wayward PRIVATE fdsm fmt::fmt)
fdsm_user_test(exchange.barriers test_wayward.py CLASS Barriers SANITIZED)
fdsm_user_test(exchange.waits test_wayward.py CLASS Waits SANITIZED)
