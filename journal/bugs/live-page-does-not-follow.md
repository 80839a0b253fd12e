# The live page did not follow its address, its user or a new end

**Found by.** A model that tried the live page and the report in a browser.

**How it showed.** `/#machines` signed the user out. Back kept the other job. A removed user's data stayed under the
form. After `extend`, two verdicts showed for 10 s.

**Cause.** Any fragment was a token, the chosen job outlived the address, nothing hid the data, and the plots waited for
their turn.

**Fix.** A fragment that names a part of the page is no token. Back chooses anew, and a refusal hides the data. The
plots' note goes as soon as the verdict or the end changes, and they are fetched at once.

**Test.** `an_address_of_a_part`, `going_back_shows`, `a_removed_user_sees` and `the_plots_verdict_goes` in
`test_live_page.py`.
