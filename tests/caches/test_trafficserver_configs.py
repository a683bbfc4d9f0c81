"""Runs the tests of Traffic Server's configs, which have a file for each topic."""

import unittest

TOPICS = "fallbacks", "conditions", "plugins", "names", "transforms", "shields", "setup", "alone"


def load_tests(loader: unittest.TestLoader, *_: object) -> unittest.TestSuite:
    return loader.loadTestsFromNames([f"test_trafficserver_{topic}" for topic in TOPICS])
