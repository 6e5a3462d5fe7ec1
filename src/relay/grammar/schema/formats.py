"""The values of `format` that are enforced, as patterns. They guide a model, and check its answer."""

_LEAP_YEAR = r"(\d\d(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)"
_DAY = r"((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
_DATE = rf"(\d{{4}}-{_DAY}|{_LEAP_YEAR}-02-29)"
_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
# It comes just before midnight in UTC.
_LEAP_SECOND = "|".join(rf"{h:02}:59:60(\.\d+)?(\+{h + 1:02}|-{23 - h:02}):00" for h in range(23))
_TIME = rf"({_MINUTE}:[0-5]\d(\.\d+)?([zZ]|[+-]{_MINUTE})|{_LEAP_SECOND}|23:59:60(\.\d+)?([zZ]|[+-]00:00))"
# As ISO 8601 and Pydantic have it: it may skip a unit, and have a sign or a fraction of a second.
_SECONDS = r"\d+(\.\d+)?S"
_HOURS = rf"T(\d+H(\d+M)?({_SECONDS})?|\d+M({_SECONDS})?|{_SECONDS})"
_DURATION = rf"-?P((\d+Y(\d+M)?(\d+D)?|\d+M(\d+D)?|\d+D)({_HOURS})?|{_HOURS}|\d+W)"

_HEX = "[0-9a-fA-F]"
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_IPV4 = rf"({_OCTET}\.){{3}}{_OCTET}"
_LABEL = "[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?"
_HOSTNAME = rf"{_LABEL}(\.{_LABEL})*"
_ATOM = r"[a-zA-Z0-9!#$%&'*+/=?^_`{|}~-]+"


def _ipv6() -> str:
    """As RFC 3986 lists them, by the groups after `::`."""
    group = f"{_HEX}{{1,4}}"
    last_two = f"({group}:{group}|{_IPV4})"
    tails = [*(f"({group}:){{{count}}}{last_two}" for count in range(5, -1, -1)), group, ""]
    heads = ["", *(f"(({group}:){{0,{count}}}{group})?" for count in range(7))]
    shortened = (f"{head}::{tail}" for head, tail in zip(heads, tails, strict=True))
    return "|".join([f"({group}:){{6}}{last_two}", *shortened])


_IPV6 = f"({_ipv6()})"
_EMAIL = rf'({_ATOM}(\.{_ATOM})*|"([ !#-\[\]-~]|\\[ -~])+")@({_HOSTNAME}|\[({_IPV4}|[iI][pP]v6:{_IPV6})\])'


def _in_uri(marks: str) -> str:
    return rf"([a-zA-Z0-9._~!$&'()*+,;={marks}-]|%{_HEX}{_HEX})"


_AUTHORITY = rf"({_in_uri(':')}*@)?(\[{_IPV6}\]|{_in_uri('')}*)(:\d*)?"
_PATH, _QUERY = _in_uri(":@/") + "*", _in_uri(":@/?") + "*"
_PLACE = rf"(//{_AUTHORITY}(/{_PATH})?|/?({_in_uri(':@')}{_PATH})?)"
_URI = rf"[a-zA-Z][a-zA-Z0-9+.-]*:{_PLACE}(\?{_QUERY})?(#{_QUERY})?"

_BODIES = {
    "date": _DATE,
    "time": _TIME,
    "date-time": f"{_DATE}[tT]{_TIME}",
    "duration": _DURATION,
    "email": _EMAIL,
    "hostname": _HOSTNAME,
    "ipv4": _IPV4,
    "ipv6": _IPV6,
    "uri": _URI,
    "uuid": f"{_HEX}{{8}}(-{_HEX}{{4}}){{3}}-{_HEX}{{12}}",
}
FORMATS = {name: f"^({body})$" for name, body in _BODIES.items()}
# In characters. Times have no limit of their own, but a model that is lost writes zeros without end.
LONGEST = {"time": 64, "date-time": 64, "duration": 64, "email": 254, "hostname": 253}
