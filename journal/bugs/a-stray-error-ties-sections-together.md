# A stray error ties a sound section to an overloaded one

**Open.** Found by a model tester of the built-in edge.

**How it showed.** While `/search/` was overloaded, one 502 in `/articles/` had 88% of the articles' misses refused for 60 s.

**Cause.** One failure puts a section in doubt for a minute, and all sections in doubt share one pace.

**The attempt.** Sections and folders with over 8% failures got a kind apart from those with a stray one. A fourth trait covered the rest of the path, for a broken folder that lies deeper than three.
The new test then passed, where 56% of sound requests had been refused. But each further kind has a pace of its own to learn, and a least rate of its own.
A fleet of quiet edges offered an overloaded origin 2.4 times what it serves, which broke its limit, and two tests of pages that always fail broke theirs. The two parts were not tried apart. Both were taken out.

**Test.** The expected failure `known_issue_stray_errors_tie_a_section_to_one_that_mostly_fails`.
