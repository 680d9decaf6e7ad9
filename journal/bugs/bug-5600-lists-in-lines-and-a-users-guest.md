# The API kept newlines in lists, and a user's `guest`

**Found by** a tester (a model), as a lead.

**How it showed.** `array.indices` and `exclude` were saved with their newlines, which a listing could print. `script.guest` was saved from any user, so that script ran with a guest's rules.

**Cause.** Both lists are parsed with any space as a separator, and were then saved as they came. Nothing cleared the field that only a host may set.

**Fix.** `tidy` turns each space into a plain one, and clears `guest`. To refuse would break `--exclude "$(cat bad)"`.

**Test.** `TestListsAreKeptOnOneLineAndNoUserMakesAGuest`.
