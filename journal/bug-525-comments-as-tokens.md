# Bug 525: comment lines in the caller token file are valid tokens

**Found by** an independent test of the bank's programs (model-labelled). It paid with `#OLD_TOKEN`, and with a separator of 40 `#`, as the bearer token.

**Cause.** Every line of printable characters was a token.

**Fix.** A line that starts with `#` is a comment, for the gateway and for the commands that read the same file. A line that starts with `//` or `;`, or has only punctuation, stops the start with an error.

**Tests.** `TestRealNetworkNeedsLongPrivateTokens` and `TestClientSendsFirstTokenOfFile`. Both failed before.

**Cost.** A token of one of these forms must be replaced. None from `openssl rand -hex 32` is.
