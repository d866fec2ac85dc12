package teardown

const RepeatResetsFor = repeatResetsFor
