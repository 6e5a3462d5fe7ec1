# Twin rings
