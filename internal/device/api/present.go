package api

// Present is the device's view at this moment, for access.ReadSnapshot. No other device takes it.
const Present What = "present"
