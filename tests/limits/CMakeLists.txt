# Known issues that take root, minutes and idle cores to show.
foreach(name ipv6 flapping_host sigterm doomed_saves long_recall starved_hosts cut_link)
  fdsm_user_test(limits.${name} test_${name}.py PROCESSORS 8 ONLY_WITH Faults TIMEOUT 900)
endforeach()
