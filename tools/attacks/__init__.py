"""One tenant does its worst (`catalogue`, `attacker`) while another's streams are timed (`trial`)."""
