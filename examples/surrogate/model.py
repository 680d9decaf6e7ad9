"""Warms a planet until it radiates as much as the sun gives it."""
from store import call

SUNLIGHT = 238  # watts on each square metre
kelvin = 250.0
for _ in range(200):
    call("RPUSH", "questions", kelvin)
    kelvin += 0.02 * (SUNLIGHT - float(call("BLPOP", "answers", 0)[1]))
    call("RPUSH", "temperatures", kelvin)
print(f"finished at {kelvin:.1f} K")
