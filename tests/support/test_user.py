"""What the other tests rely on."""

import unittest
from unittest import mock

from user import own_subnet


class Subnets(unittest.TestCase):
    def test_one_that_is_taken_is_not_given_again(self):
        first = own_subnet()
        with mock.patch("random.randint", side_effect=[*map(int, first.split(".")[1:3]), *range(1, 255)]):
            self.assertNotEqual(own_subnet(), first)
