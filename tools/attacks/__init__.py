"""A tenant (`attacker`), a stranger or a spare (`intruders`) does its worst, while a `trial` times others."""
