# Noisy fleets
