import unittest

from run import Verdict, judge_result, load_reproductions

KNOWN_ISSUES = "## Known issues\n\n| ID | Issue |\n|---|---|\n| 101 | text |\n| 101 | a second symptom, like that of 102 |\n"


class RunnerTest(unittest.TestCase):
    def test_only_the_symptom_is_an_expected_failure(self):
        for symptom, exit_status, output, expected in [
            (None, 0, "ok", Verdict.PASSED),
            (None, 1, "FAIL size", Verdict.FAILED),
            ("size", 0, "ok", Verdict.UNEXPECTED_PASS),
            ("size", 1, "ok mode\nFAIL size", Verdict.EXPECTED_FAILURE),
            ("size", 1, "FAIL size\nFAIL content", Verdict.FAILED),
            ("size", 1, "Traceback: size", Verdict.FAILED),
            ("size", 2, "FAIL size", Verdict.FAILED),
            ("size", 124, "FAIL size", Verdict.FAILED),
        ]:
            with self.subTest(symptom=symptom, exit_status=exit_status, output=output):
                self.assertEqual(judge_result(symptom, exit_status, output), expected)

    def test_open_bugs_agree_with_readme_and_scripts(self):
        scripts = {"101": ["a", "b"], "102": ["c"]}
        reproductions = load_reproductions({"scripts": scripts, "open": {"101": {"a": "size"}}}, KNOWN_ISSUES)
        self.assertEqual([reproduction.symptom for reproduction in reproductions], ["size", None, None])
        for open_bugs in ({}, {"101": {"a": "size"}, "102": {"c": "size"}}, {"101": {"c": "size"}}):
            with self.subTest(open_bugs=open_bugs), self.assertRaises(ValueError):
                load_reproductions({"scripts": scripts, "open": open_bugs}, KNOWN_ISSUES)
