"""Learns how much heat a planet radiates at each temperature, and answers the model until it is stopped."""
from store import call


def radiation(kelvin):
    return 0.61 * 5.67e-8 * kelvin**4


table = {kelvin: radiation(kelvin) for kelvin in range(200, 401)}
call("SET", "trained", "yes")

while True:
    kelvin = float(call("BLPOP", "questions", 0)[1])
    below, share = divmod(kelvin, 1)
    call("RPUSH", "answers", (1 - share) * table[below] + share * table[below + 1])
