# `replies` passed with no bureau asked, and failed for one that had nothing for her

**Found by** the independent test of the mends to items and replies.

**It showed** as exit 0 once her bureau had left and the other was down, and as exit 1 and a failed audit when a bureau that she never used was lossy. Asking every bureau had caused both.

**Cause.** Every failure at a bureau that she had not posted to was passed over, and every round trip there was counted, under her story.

**Fix.** A bureau must answer if it is her saved one, has listed a reply, or may have one because hers has left. The others are asked under no story, and their round trips are reported apart. The page names those passed over.

**Tests.** Both tests of two bureaus. The exit code beside a lossy bureau was checked only by the script.

**Cost.** Once a bureau of hers has left, any other that is down fails `replies`. A dead bureau made each `replies` take 11 s in place of 1 s.
