# Who may use an account

## The problem

Fair-share is kept over a tree of accounts, and a job names its account. Reading the first rules as a user who wants to
go first, we found three ways to get a fresh share. None was measured: each follows from usage starting at zero.

| The first rule | The way around fair-share |
| --- | --- |
| an account that the site file does not list gets one share | name a new account for every job |
| an account that lists no users is open to all | use a branch such as `physics`, whose users are all in its sub-accounts |
| a job without an account is charged to its user alone | a member of a busy account leaves the account out, and has two shares |

## Options

Allowing any account while the file lists none would suit a new site, but it leaves the first hole open on exactly the
default site. Ignoring an unknown account would charge a misspelt name to the wrong place without a word.

## What we do

Only admins may name an unlisted account, which traces need. An account is for its members unless it says `open = true`.
A job without an account goes to the first one that lists its user. An open account is still a second share for
everyone, but the site chooses that, and sets its size.
