"""Uses of `parse` for the final figure. Whoever changes Relay for their failures must write new ones."""

from typing import Literal

from experiments.guided_rates.tasks import Level, Task, record

TASKS = [
    Task(
        "Extract the hotel booking.",
        record("Booking", guest_name=str, hotel_name=str, night_count=int, breakfast_included=bool),
        [
            "Ms Adler stays 3 nights at the Grand Palm, with breakfast.",
            "One night at Ibis Centre for Theo Marsh, room only.",
            "Seaview Inn: Carlos Vega, five nights, bed and breakfast.",
            "Book Nina Holt into the Alpenhof for 2 nights.",
        ],
    ),
    Task(
        "Extract the parcel's status.",
        record(
            "Parcel",
            tracking_code=str,
            carrier_name=str,
            stage=Literal["shipped", "delayed", "delivered"],
            expected_day=str | None,
        ),
        [
            "DHL parcel JD0142 was delivered this morning.",
            "Your UPS package 1Z88 is delayed until Thursday.",
            "FedEx has shipped 77410, due Monday.",
            "Royal Mail item RM55 is on its way.",
        ],
    ),
    Task(
        "Read the earnings news and answer in JSON.",
        record(
            "Earnings",
            firm=str,
            revenue_millions=float,
            fiscal_quarter=int,
            outlook=Literal["raised", "held", "cut"],
        ),
        [
            "Zentek's Q2 revenue was 48.5 million, and it raised its forecast.",
            "Orbit Foods cut its outlook after third-quarter sales of 120 million.",
            "In Q1 Halden made 9.2 million. Guidance is unchanged.",
            "Pixelworks ended Q4 with 310 million in revenue and expects more.",
        ],
    ),
    Task(
        "Extract the pet's record.",
        record(
            "Pet",
            pet_name=str,
            animal_kind=Literal["dog", "cat", "bird", "other"],
            weight_kg=float | None,
            owner=record("Owner", surname=str, town=str),
        ),
        [
            "Rex, a 31 kg dog, belongs to Mr Dunn of Bath.",
            "Mrs Ito from Kobe brought her cat Miso, 4.2 kg.",
            "Polly the parrot lives with the Garcias in Tampa.",
            "Thumper is a 2 kg rabbit owned by Ms Klein, Bonn.",
        ],
    ),
    Task(
        "Correct the grammar.",
        record("Correction", fixed_sentence=str, mistakes_found=list[str], was_correct=bool),
        [
            "She don't like apples.",
            "Me and him goes to school.",
            "The train leaves at six.",
            "I has two cat.",
        ],
    ),
    Task(
        "Extract the workout.",
        record(
            "Workout",
            exercises=list[record("Exercise", movement=str, set_count=int, reps_each=int)],
            effort=Level,
        ),
        [
            "Easy day: 3 sets of 10 squats.",
            "Brutal: 5x5 deadlifts and 4x8 rows.",
            "I did 2 sets of 20 push-ups and 3 sets of 15 lunges.",
            "Bench press, four sets of six, fairly hard.",
        ],
    ),
    Task(
        "Detect the emotion in the message.",
        record(
            "Emotion",
            main_feeling=Literal["joy", "anger", "sadness", "fear"],
            strength=float,
            trigger_phrase=str,
        ),
        [
            "I got the job, I can't believe it!",
            "They lost my luggage again. Unacceptable.",
            "I miss my old dog so much.",
            "There is a noise downstairs and I am alone.",
        ],
    ),
    Task(
        "Extract the paper's citation.",
        record("Citation", paper_title=str, author_surnames=list[str], venue=str | None, pub_year=int),
        [
            "Moss and Patel (2018). Bees in cities. Urban Ecology.",
            "Okafor, Sleep and memory, 2021.",
            "Lund, Cho and Reyes wrote Fast sorting on disks for VLDB in 2009.",
            "A history of salt, by Brandt, Food Studies, 1997.",
        ],
    ),
    Task(
        "Extract the bank transfer.",
        record(
            "Transfer",
            payer=str,
            payee=str,
            money=record("Money", value=float, currency_code=str),
            memo=str | None,
        ),
        [
            "Alice sent Bob 40 EUR for concert tickets.",
            "Transfer 215.75 USD from Jin to Maple Dental.",
            "Rosa paid her landlord Mr Webb 900 GBP, March rent.",
            "From Tariq to Uma: 18 CAD, pizza.",
        ],
    ),
    Task(
        "Write a product listing from the notes.",
        record("Listing", listing_title=str, selling_points=list[str], asking_price=int),
        [
            "oak desk, two drawers, like new, 120",
            "kids bike, red, 16 inch wheels, want 45",
            "espresso machine, barely used, with grinder, $200",
            "tent for four, waterproof, 60 pounds",
        ],
    ),
    Task(
        "Route the question to a department.",
        record("Routing", department=Literal["hr", "it", "finance", "legal"], why=str, escalate=bool),
        [
            "How many holiday days do I have left?",
            "My laptop will not connect to the VPN.",
            "A supplier is threatening to sue us.",
            "When will my expenses be paid?",
        ],
    ),
    Task(
        "Extract the facts about the country as JSON.",
        record(
            "Country",
            country_name=str,
            capital_city=str,
            population_millions=float,
            spoken_languages=list[str],
        ),
        [
            "Peru, capital Lima, has 34 million people, who speak Spanish and Quechua.",
            "About 5.6 million live in Finland. Helsinki is the capital; Finnish and Swedish are official.",
            "Ghana (Accra): 33 million, English and Twi.",
            "Hanoi is the capital of Vietnam, whose 98 million people speak Vietnamese.",
        ],
    ),
    Task(
        "Turn the message into a reminder.",
        record("Reminder", remind_about=str, when_text=str, repeats=Literal["never", "daily", "weekly"]),
        [
            "Remind me to put the bins out every Tuesday.",
            "I must call the dentist tomorrow at 9.",
            "Take vitamins each morning.",
            "Don't let me forget Dad's gift on Friday.",
        ],
    ),
    Task(
        "Grade the student's answer.",
        record("Grade", marks_out_of_ten=int, is_right=bool, teacher_feedback=str),
        [
            "Q: What is 7 times 8? A: 54.",
            "Q: Who wrote Hamlet? A: Shakespeare.",
            "Q: Why do we have seasons? A: The Earth is tilted.",
            "Q: Name the largest ocean. A: The Atlantic.",
        ],
    ),
    Task(
        "Extract the song's details.",
        record("Song", track_name=str, performer=str, album_name=str | None, length_seconds=int | None),
        [
            "Play Yellow by Coldplay, from Parachutes.",
            "Dolly Parton's Jolene runs 162 seconds.",
            '"Hello" opens the album 25 by Adele.',
            "I love Take Five by Dave Brubeck.",
        ],
    ),
    Task(
        "Extract the insurance claim.",
        record(
            "Claim",
            claimant=str,
            incident=record("Incident", what_kind=Literal["theft", "fire", "water", "crash"], place=str),
            loss_estimate=int,
        ),
        [
            "Joy Park's bike was stolen at the station. It cost 600.",
            "A pipe burst in Al Reed's kitchen, with 3500 of damage.",
            "Mo Aziz hit a post in the car park; repairs are 1,200 dollars.",
            "A fire in the shed cost Vera Lang about 8000.",
        ],
    ),
    Task(
        "Find the personal data in the text.",
        record(
            "Privacy", has_personal_data=bool, findings=list[record("Finding", data_kind=str, exact_text=str)]
        ),
        [
            "My name is Owen Tate and my number is 555-0199.",
            "The meeting room is on the third floor.",
            "Write to lia@example.com.",
            "Greta Voss was born on 4 May 1980 in Graz.",
        ],
    ),
    Task(
        "Make a quiz question about the topic.",
        record("Quiz", question_text=str, answer_options=list[str], right_index=int),
        ["The planets", "Ancient Egypt", "Fractions", "Rivers of Europe"],
    ),
    Task(
        "Extract the restaurant's details.",
        record("Restaurant", venue_name=str, cuisine_style=str, price_band=Level, takes_bookings=bool | None),
        [
            "Casa Lupe serves cheap Mexican food, walk-ins only.",
            "Le Cygne is a costly French place. Book ahead.",
            "Try Pho 88 for mid-priced Vietnamese.",
            "Marios does good pizza for a few euros.",
        ],
    ),
    Task(
        "Summarize the commit message. Reply with JSON.",
        record(
            "Commit",
            change_type=Literal["fix", "feature", "docs"],
            touched_area=str,
            breaking=bool,
            issue_number=int | None,
        ),
        [
            "Fix crash in the parser on empty input (#412)",
            "Add dark mode to settings",
            "Update the install guide",
            "Remove the v1 login API, closes #88. Clients must upgrade.",
        ],
    ),
    Task(
        "Extract the sensor reading.",
        record("Reading", sensor_label=str, measured=float, unit_name=str, alarm=bool),
        [
            "Boiler probe T3 reads 96.4 C, above its limit.",
            "Humidity in greenhouse 2 is 61 percent, normal.",
            "Tank P1: 2.75 bar, OK.",
            "Freezer F9 is at -12 degrees. Alarm!",
        ],
    ),
    Task(
        "Extract the relations between the people.",
        record(
            "Relations",
            links=list[record("Link", first_person=str, second_person=str, relation=str)],
            people_count=int,
        ),
        [
            "Ivy is Noah's sister.",
            "Hal manages Ruth, who is married to Kofi.",
            "Dr Stein taught Amara.",
            "Leo and Max are twins, and Zara is their mother.",
        ],
    ),
    Task(
        "Extract the train journey.",
        record("Journey", leaves_from=str, goes_to=str, departs_at=str, change_count=int, fare=float | None),
        [
            "The 08:15 from York to Leeds is direct and costs 14.20.",
            "Paris to Nice at 10:40, one change.",
            "Leave Bern at 7 for Milan, with two changes, 62 francs.",
            "Direct from Boston to Albany, 12:50, $38.",
        ],
    ),
    Task(
        "Assess the risk in the project update.",
        record("Risk", risk_level=Level, blockers=list[str], next_step=str),
        [
            "The vendor is three weeks late and our tester has left.",
            "All is on schedule, and the demo went well.",
            "We still await legal sign-off, but coding is done.",
            "The budget is spent and the database keeps failing.",
        ],
    ),
    Task(
        "Explain the word.",
        record(
            "Entry",
            headword=str,
            word_class=Literal["noun", "verb", "adjective"],
            plain_meaning=str,
            similar_words=list[str],
        ),
        ["brisk", "harbour", "to mend", "reluctant"],
    ),
]
