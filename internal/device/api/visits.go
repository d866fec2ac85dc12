package api

// Visits is the device's own visits.Journal, encoded. No other device takes it.
const Visits What = "visits"
