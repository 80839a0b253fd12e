# The live page lost clicks, and left plots blank

**Found by.** A model that used the page in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A click, the focus or a selection was lost on a running job | Any change replaced the whole table | Nodes are changed in place, and rows are matched by their first cell |
| Going back to a finished job before another's plots came left its own blank | The page cleared the figures, but remembered them as drawn | That memory is replaced together with the figures, and each job has its own request |
| After one slow request, no plots came for 50 times as long | Waiting was taken for work | The rest follows the least of the last three requests |
| A sweep's names were cut alike, and on a phone pushed the state out of sight | Cells did not wrap | Names wrap, and the state follows them |
| Nothing named the user, or a job's, or signed out | | It does |

**Test.** The last five in `tests/system/test_live_page.py`, which fail on 0.3.0.
