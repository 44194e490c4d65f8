# Open: one site can fork a committee of 3, 5 or 7

- **Found by:** a model's review of one hacked site.
- **How it shows:** Two announcements or two seals of one round each get a majority. That forks the model, reveals an update, and can get an honest bank blamed.
- **Why it stays:** Two quorums of `q` among `n` share an honest member only if `2q - n >= 2`, and rounds survive `f` crashes only if `q <= n - f`. So `n >= 2f + 2`, and no quorum gives 3, 5 or 7 coordinators both that and their 1, 2 or 3 crashes. With the larger quorum they tolerate no more than 2, 4 or 6 do. It would also invalidate their stored certificates.
- **Safe by default:** `setup issue` and `consortium create` refuse an odd size without `--allow-odd-committee` (`a_committee_of_odd_size_is_founded_only_on_request`). The check is not in `Consortium::validate`, which every node of an existing cluster runs, and not in `init`, `simulate` and `demo`, whose sites are all one machine. Growth needs no option, since the way from 4 to 6 leads through 5.
- **Test:** `known_issue_one_site_forks_a_committee_of_odd_size`, which also shows that 4 and 6 do not fork this way.
- **Checked by a model reviewer:** The bound is right. A larger quorum for seals alone, or an exchange between signers before they sign, needs the same further member, and so stalls at the promised number of crashes. Waiting for that member only
  until a timeout helps only against a site that cannot delay others' messages. The default is 4, but a committee that grows to 6 has 5 members meanwhile. The README omitted that the site can also open a round without the latest order.
