# The page called a healthy node unreachable for an unknown task

- **Found by:** a model tester.
- **How it showed:** `?task=cash` gave "unreachable", with no link back. Bank 9999999999 gave a parser's error, an early close "Deadline passed", and a metric with one reporter "No round has reported this". A task's link lost the focus at each round, and two badges had a contrast of 3.9:1.
- **Cause:** The page treated a refusal as silence. The rest were texts and colors.
- **Fix:** It says "unknown task", and links to the default one. The texts and the colors are corrected, and the focus is restored.
- **Test:** `the_page_explains_an_unknown_task_and_an_impossible_bank`, in a browser. It covers the first two.
