#!/usr/bin/env python3
"""Prints a map of 49 validators for `--wan`. Usage: scripts/write-map.py scattered|uneven

A round trip is 2 ms, and 1.5 ms for each 100 km of the great circle.
"""

import math
import sys

CITIES = """
new-york 40.7 -74.0  london 51.5 -0.1  frankfurt 50.1 8.7  singapore 1.4 103.8  sao-paulo -23.6 -46.6
sydney -33.9 151.2  tokyo 35.7 139.7  chicago 41.9 -87.6  paris 48.9 2.4  toronto 43.7 -79.4
zurich 47.4 8.5  hong-kong 22.3 114.2  san-francisco 37.8 -122.4  amsterdam 52.4 4.9  mumbai 19.1 72.9
dubai 25.2 55.3  madrid 40.4 -3.7  dallas 32.8 -96.8  seoul 37.6 127.0  stockholm 59.3 18.1
johannesburg -26.2 28.0  mexico-city 19.4 -99.1  milan 45.5 9.2  boston 42.4 -71.1  dublin 53.3 -6.3
shanghai 31.2 121.5  warsaw 52.2 21.0  miami 25.8 -80.2  istanbul 41.0 29.0  seattle 47.6 -122.3
jakarta -6.2 106.8  vienna 48.2 16.4  atlanta 33.7 -84.4  lagos 6.5 3.4  oslo 59.9 10.8
santiago -33.4 -70.7  bangkok 13.8 100.5  lisbon 38.7 -9.1  denver 39.7 -105.0  cairo 30.0 31.2
helsinki 60.2 24.9  montreal 45.5 -73.6  riyadh 24.7 46.7  bogota 4.7 -74.1  athens 38.0 23.7
los-angeles 34.1 -118.2  nairobi -1.3 36.8  brussels 50.8 4.4  auckland -36.8 174.8
"""
# The validators in each of the first cities.
COUNTS = {"scattered": [1] * 49, "uneven": [22, 12, 7, 4, 2, 1, 1]}
EARTH_RADIUS_KM = 6371


def point(latitude: str, longitude: str) -> tuple[float, float, float]:
    north, east = math.radians(float(latitude)), math.radians(float(longitude))
    return math.cos(north) * math.cos(east), math.cos(north) * math.sin(east), math.sin(north)


words = CITIES.split()
cities = [(words[at], point(words[at + 1], words[at + 2])) for at in range(0, len(words), 3)]
counted = zip(cities, COUNTS[sys.argv[1]], strict=False)
seats = sorted((turn, name, place) for (name, place), count in counted for turn in range(count))
print("regions =", [f"{name}-{turn}" for turn, name, _ in seats])
print("round_trip_ms = [")
for *_, here in seats:
    arcs_km = (2 * EARTH_RADIUS_KM * math.asin(math.dist(here, there) / 2) for *_, there in seats)
    print(f"  {[round(2 + 0.015 * km) for km in arcs_km]},")
print("]")
