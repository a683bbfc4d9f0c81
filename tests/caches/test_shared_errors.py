"""Error pages that a child's config stores, and that a shield then shares."""

import subprocess
import sys
import unittest
from pathlib import Path

from known_issue import known_issue


class SharedErrors(unittest.TestCase):
    @known_issue("got another's Token")
    def test_a_shared_error_page_has_no_header_that_was_meant_for_its_first_reader(self):
        """In this case Varnish stores a 500, and takes a header off its hits. A second child gets the page from the shield."""
        command = [sys.executable, "compare.py", "--first", "192758384", "--cases", "1"]
        run = subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
        self.assertEqual(run.returncode, 0, run.stdout)
